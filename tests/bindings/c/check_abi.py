"""Checks that the C API contains all of each release's, whose description is a file in releases/.

Usage: check_abi.py COMPILER INCLUDE_DIRECTORY [LIBRARY]
Without LIBRARY it prints the header's description, which a release adds to that directory.
"""

import ctypes
import re
import subprocess
import sys
import tempfile
from pathlib import Path


def describe_header(compiler, include_directory):
    """Returns one line for each function, constant, structure and field. The lines have no parameter names."""
    text = re.sub(r"/\*.*?\*/", "", (include_directory / "rankscan/rankscan.h").read_text(), flags=re.DOTALL)
    text = re.sub(r"\s+", " ", text)

    def remove_parameter_names(declaration):
        return re.sub(r"(?<=[\w*]) \w+(?=[,)])", "", declaration.strip())

    lines = [f"function {remove_parameter_names(declaration)}" for declaration in
             re.findall(r"(?:RANKSCAN_EXPORT |typedef (?=[^;{]*\(\*))([^;]*);", text)]
    lines += [f"constant {name} {value}" for name, value in re.findall(r"(RANKSCAN_\w+) = (\d+)", text)]
    statements = []
    for name, body in re.findall(r"(rankscan_\w+) \{([^}]*)\}", text):
        statements.append(f'printf("structure {name} %zu\\n", sizeof({name}));')
        for declaration in map(str.strip, body.split(";")[:-1]):
            if match := re.search(r"\(\*(\w+)\)", declaration):
                fields = [(match[1], remove_parameter_names(declaration))]
            else:
                field_type, names = re.fullmatch(r"(.*?) (\w+(?:\[\d+\])*(?:, \w+)*)", declaration).groups()
                fields = [(field.partition("[")[0], f"{field_type} {field}") for field in names.split(", ")]
            statements += [f'printf("field {name} %zu {label}\\n", offsetof({name}, {field}));'
                           for field, label in fields]
    with tempfile.TemporaryDirectory() as directory:
        source = "#include <rankscan/rankscan.h>\n#include <stdio.h>\nint main(void) {" + "\n".join(statements) + "}"
        subprocess.run([compiler, f"-I{include_directory}", "-x", "c", "-", "-o", f"{directory}/describe"],
                       input=source, text=True, check=True)
        return lines + subprocess.check_output(f"{directory}/describe", text=True).splitlines()


def get_sizes(lines):
    return {line.split()[1]: int(line.split()[2]) for line in lines if line.startswith("structure ")}


def find_layout_errors(released_lines, lines):
    released_sizes, sizes = get_sizes(released_lines), get_sizes(lines)
    for line in released_lines:
        if line not in lines and not line.startswith("structure "):
            yield f"removed or changed: {line}"
    for name, size in released_sizes.items():
        if sizes.get(name) != size and f"field {name} 0 size_t struct_size" not in lines:
            yield f"{name} has no struct_size, and its size has changed"
    for line in lines:
        kind, name, offset, *_ = line.split()
        # An earlier program has not initialized the padding at its structure's end.
        if kind == "field" and line not in released_lines and int(offset) < released_sizes.get(name, 0):
            yield f"added before the released structure's end: {line}"


def find_library_errors(released_lines, library):
    """Passes each structure with its released size and zeros for the defaults."""
    for name in re.findall(r"^function [^(]* (rankscan_\w+)\(", "\n".join(released_lines), re.MULTILINE):
        if not hasattr(library, name):
            yield f"{name} is not exported"
    library.rankscan_get_error_message.restype = ctypes.c_char_p
    library.rankscan_get_builtin_operator.restype = ctypes.c_void_p
    sizes = get_sizes(released_lines)
    offsets = {(line.split()[1], re.search(r"(\w+)(\)\(.*|(\[\d+\])*)$", line)[1]): int(line.split()[2])
               for line in released_lines if line.startswith("field ")}
    buffers = []

    def make_structure(name, **fields):
        """The bytes after the structure are nonzero, and must be neither read nor written."""
        size = sizes[f"rankscan_{name}"]
        buffer = ctypes.create_string_buffer(bytes(size) + b"\xff" * 64, size + 64)
        for field, value in (fields | {"struct_size": ctypes.c_size_t(size)}).items():
            ctypes.memmove(ctypes.byref(buffer, offsets[f"rankscan_{name}", field]), bytes(value), len(bytes(value)))
        buffers.append((name, buffer, size))
        return buffer

    job, data_set, reader, carry = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_int64()
    callback = ctypes.CFUNCTYPE(ctypes.c_char_p)(lambda: None)
    with tempfile.TemporaryDirectory() as directory:
        input_path, output_path = (ctypes.c_char_p(f"{directory}/{name}".encode()) for name in ("input", "output"))
        output = make_structure("output_options", directory=output_path)
        loop = make_structure("step_loop", step_count=ctypes.c_uint64(3), fold=callback,
                              output=ctypes.c_void_p(ctypes.addressof(output)),
                              operation=ctypes.c_void_p(library.rankscan_get_builtin_operator(0, 3)))
        for name, *arguments in [
            ("connect", make_structure("connect_options"), ctypes.byref(job)),
            ("run", job, make_structure("call", collective=ctypes.c_int32(6))),
            ("run_exchange", job, make_structure("exchange", collective=ctypes.c_int32(7),
                                                 element_bytes=ctypes.c_size_t(1))),
            ("get_statistics", job, make_structure("statistics")),
            ("write_data_set", job, make_structure("data_set_options", directory=input_path, write_task=callback),
             ctypes.byref(data_set)),
            ("get_data_set_description", data_set, make_structure("data_set_description")),
            ("run_step_loop", job, loop, ctypes.byref(carry), ctypes.c_size_t(1), make_structure("step_loop_summary")),
            ("open_output", ctypes.byref(output_path), ctypes.c_size_t(1), ctypes.byref(reader)),
            ("get_output_description", reader, make_structure("output_description")),
        ]:
            if getattr(library, f"rankscan_{name}")(*arguments) != 0:
                yield f"rankscan_{name} has failed: {library.rankscan_get_error_message().decode()}"
        library.rankscan_close_output(reader)
        library.rankscan_close_data_set(data_set)
        library.rankscan_close(job)
    for name, buffer, size in buffers:
        if buffer.raw[size:] != b"\xff" * 64 or ctypes.c_size_t.from_buffer(buffer).value != size:
            yield f"the library has changed the struct_size of rankscan_{name}, or has written after its end"
    for name in {name for name, field in offsets if field == "struct_size"} - {f"rankscan_{row[0]}" for row in buffers}:
        yield f"this test does not pass {name}"


def main(compiler, include_directory, library_path=None):
    lines = describe_header(compiler, Path(include_directory))
    if library_path is None:
        return print(*lines, sep="\n")
    paths = sorted(Path(__file__).with_name("releases").glob("*.txt"))
    assert paths
    errors = []
    for path in paths:
        released_lines = path.read_text().splitlines()
        errors += [f"{path.stem}: {error}" for error in find_layout_errors(released_lines, lines)]
        errors += [f"{path.stem}: {error}" for error in find_library_errors(released_lines, ctypes.CDLL(library_path))]
    return "\n".join(errors) or None


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
