"""A rule that needs no toolchain, so that the build downloads nothing."""

def _concatenate(ctx):
    output = ctx.actions.declare_file(ctx.label.name + ".txt")
    sources = " ".join([source.path for source in ctx.files.srcs])
    ctx.actions.run_shell(inputs = ctx.files.srcs, outputs = [output], command = "echo %s | /bin/cat - %s >%s" % (ctx.label.name, sources, output.path))
    return DefaultInfo(files = depset([output]))

concatenate = rule(implementation = _concatenate, attrs = {"srcs": attr.label_list()})
