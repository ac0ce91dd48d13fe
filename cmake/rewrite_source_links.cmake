# Runs during the installation. In the installed pages, each link to a part of the source tree that is not installed
# becomes the link's text and the target's path.
set(source_path "(\\.ci|apps|benchmarks|bindings|cmake|include|journal|scripts|spec|src|tests)(/[^)#]*)?")
set(source_file "LICENSE|Makefile|CMakePresets\\.json|packages\\.txt")

set(pages ${CMAKE_INSTALL_MANIFEST_FILES})
list(FILTER pages INCLUDE REGEX "\\.md$")
foreach(page IN LISTS pages)
  file(READ "$ENV{DESTDIR}${page}" text)
  string(REGEX REPLACE "\\[([^][]+)\\]\\((\\.\\./)*(${source_path}|${source_file})(#[^)]*)?\\)"
                       "\\1 (`\\3` in the source tree)" text "${text}")
  file(WRITE "$ENV{DESTDIR}${page}" "${text}")
endforeach()
