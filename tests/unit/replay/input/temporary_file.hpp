#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "system/file.hpp"

namespace rankscan::replay {

inline File make_temporary_file(std::string_view contents) {
  File file = File::create_unnamed(std::filesystem::temp_directory_path());
  file.write_at(0, std::as_bytes(std::span(contents)));
  return file;
}

}  // namespace rankscan::replay
