"""Removes a race from the aws CLI's CRT transfer manager. The test installs this file as sitecustomize.py.

The manager stores a request's future after it has started the request. If the response arrives first, the
completion callback fails with "'NoneType' object has no attribute 'result'", although the transfer succeeded.
"""

import time
from typing import Any

import awscli  # It registers its bundled copy of s3transfer.
from s3transfer.crt import CRTTransferCoordinator

get_original_result = CRTTransferCoordinator.result


def get_result(coordinator: Any, timeout: float | None = None) -> Any:
    while coordinator._crt_future is None and coordinator._exception is None:
        time.sleep(0.001)
    return get_original_result(coordinator, timeout)


CRTTransferCoordinator.result = get_result
