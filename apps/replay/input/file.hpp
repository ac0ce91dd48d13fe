// An open file. Every failure is a std::system_error that names the file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

namespace rankscan::replay {

class File {
 public:
  [[nodiscard]] static File open_for_reading(const std::filesystem::path& path);
  // The file has no directory entry until link_as, so a process that is killed leaves nothing behind.
  [[nodiscard]] static File create_unnamed(const std::filesystem::path& directory);

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] const std::string& get_name() const noexcept { return name_; }
  [[nodiscard]] std::uint64_t get_size() const;
  // A path by which this user's other processes on this host can open the file while this object exists.
  [[nodiscard]] std::filesystem::path get_descriptor_path() const;

  // Both return the byte count, which is less than buffer.size() only at the end of the file.
  [[nodiscard]] std::size_t read_next(std::span<std::byte> buffer);
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<std::byte> buffer) const;
  void write_at(std::uint64_t offset, std::span<const std::byte> bytes);

  // Durably gives an unnamed file the name `path`, which must not exist.
  void link_as(const std::filesystem::path& path);

 private:
  File(int descriptor, std::string name);

  int descriptor_ = -1;
  std::string name_;
};

}  // namespace rankscan::replay
