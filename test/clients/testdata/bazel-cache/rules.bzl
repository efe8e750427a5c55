"""Rules that need no toolchain, so that the build downloads nothing."""

def _generate(ctx):
    output = ctx.actions.declare_file(ctx.label.name + ".txt")
    directory = ctx.actions.declare_directory(ctx.label.name + ".tree")
    ctx.actions.run_shell(
        outputs = [output, directory],
        command = "/usr/bin/seq -f '{0} %g' {1} >{2}; /bin/mkdir -p {3}/nested; echo {0} >{3}/nested/file; : >{3}/empty".format(
            ctx.label.name,
            ctx.attr.line_count,
            output.path,
            directory.path,
        ),
    )
    return DefaultInfo(files = depset([output, directory]))

generate = rule(implementation = _generate, attrs = {"line_count": attr.int()})

def _count_lines(ctx):
    output = ctx.actions.declare_file(ctx.label.name + ".txt")
    sources = " ".join([source.path for source in ctx.files.srcs])
    ctx.actions.run_shell(
        inputs = ctx.files.srcs,
        outputs = [output],
        command = "/usr/bin/find -L %s -type f -exec /bin/cat {} + | /usr/bin/wc -l >%s" % (sources, output.path),
    )
    return DefaultInfo(files = depset([output]))

count_lines = rule(implementation = _count_lines, attrs = {"srcs": attr.label_list(allow_files = True)})
