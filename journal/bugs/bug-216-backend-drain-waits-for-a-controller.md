# Bug 216: `tenure drain` of a backend server did not return without a controller

**Found by** a model following up a lead.

**How it showed.** With every metadata server stopped, the slots moved, but the command waited until its timeout.

**Cause.** It took no status without a controller as evidence. That is right for storage and metadata servers, but the drain of a backend server is recorded in the layout.

**Fix.** For a server of the backend's layout, the command needs no controller.

**Test.** `TestDrainReturnsWithoutAController`.

**Cost.** None.
