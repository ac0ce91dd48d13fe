#include "replay/input/input_stream.hpp"

#define ZLIB_CONST
#include <fmt/format.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <new>
#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

class Decompressor {
 public:
  Decompressor() = default;
  Decompressor(const Decompressor&) = delete;
  Decompressor& operator=(const Decompressor&) = delete;
  virtual ~Decompressor() = default;

  // Removes what it consumes from `input` and what it fills from `output`. Returns true at the end of a frame, whose
  // checksum it has then verified. Another frame may follow.
  virtual bool decompress_bytes(std::span<const std::byte>& input, std::span<std::byte>& output) = 0;
};

namespace {

class GzipDecompressor final : public Decompressor {
 public:
  GzipDecompressor() {
    constexpr int kGzipWindowBits = 16 + MAX_WBITS;
    if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) {
      throw std::bad_alloc();
    }
  }
  ~GzipDecompressor() override { inflateEnd(&stream_); }

  bool decompress_bytes(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    // A tape or a block device pads the file with zeros. Data after zeros would mean that a member was erased.
    is_in_padding_ = is_in_padding_ || (stream_.total_in == 0 && !input.empty() && input.front() == std::byte{0});
    if (is_in_padding_) {
      if (std::ranges::any_of(input, [](std::byte byte) { return byte != std::byte{0}; })) {
        throw InputError("the gzip data is corrupt: it continues after zero bytes");
      }
      input = {};
      return true;
    }
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.avail_in = static_cast<uInt>(input.size());
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = static_cast<uInt>(output.size());
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
      throw InputError(
          fmt::format("the gzip data is corrupt: {}", stream_.msg != nullptr ? stream_.msg : zError(status)));
    }
    input = input.last(stream_.avail_in);
    output = output.last(stream_.avail_out);
    return status == Z_STREAM_END && inflateReset(&stream_) == Z_OK;
  }

 private:
  z_stream stream_{};
  bool is_in_padding_ = false;
};

class ZstdDecompressor final : public Decompressor {
 public:
  ZstdDecompressor() {
    if (context_ == nullptr) {
      throw std::bad_alloc();
    }
    // The default refuses `zstd --long=28`. Memory is allocated only for the window that a frame declares.
    ZSTD_DCtx_setParameter(context_, ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }
  ~ZstdDecompressor() override { ZSTD_freeDCtx(context_); }

  bool decompress_bytes(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer destination{output.data(), output.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context_, &destination, &source);
    if (ZSTD_isError(status) != 0) {
      throw InputError(fmt::format("cannot decompress the zstd data: {}", ZSTD_getErrorName(status)));
    }
    input = input.subspan(source.pos);
    output = output.subspan(destination.pos);
    return status == 0;
  }

 private:
  ZSTD_DCtx* context_ = ZSTD_createDCtx();
};

std::unique_ptr<Decompressor> make_decompressor(std::span<const std::byte> start) {
  constexpr std::uint16_t kGzipMagic = 0x8B1F;
  std::uint32_t magic = 0;
  std::memcpy(&magic, start.data(), std::min(start.size(), sizeof(magic)));
  if (magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    return std::make_unique<ZstdDecompressor>();
  }
  return static_cast<std::uint16_t>(magic) == kGzipMagic ? std::make_unique<GzipDecompressor>() : nullptr;
}

}  // namespace

InputStream::InputStream(const std::filesystem::path& path, InputObserver observe_input)
    : file_(File::open_for_reading(path)), observe_input_(std::move(observe_input)) {
  // A file of /proc has the size 0.
  if (file_.is_regular() && file_.get_size() > 0) regular_file_.emplace(file_);
  fill_input(kInputPieceBytes);
  decompressor_ = make_decompressor(input_);
}

InputStream::~InputStream() = default;

void InputStream::fill_input(std::size_t byte_count) {
  if (regular_file_) {
    input_ = regular_file_->read_range(file_offset_, byte_count);
  } else {
    const std::span<std::byte> buffer = pipe_buffer_.reserve_bytes(kInputPieceBytes);
    input_ = buffer.first(file_.read_next(buffer));
  }
  file_offset_ += input_.size();
  if (observe_input_) observe_input_(input_);
}

std::size_t InputStream::read_next(std::span<std::byte> buffer) {
  const std::size_t byte_count =
      peeked_text_.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), peeked_offset_);
  peeked_offset_ += byte_count;
  return byte_count + read_unpeeked(buffer.subspan(byte_count));
}

std::string_view InputStream::peek_text(std::size_t byte_count) {
  if (const std::size_t available_bytes = peeked_text_.size() - peeked_offset_; available_bytes < byte_count) {
    peeked_text_.erase(0, std::exchange(peeked_offset_, 0));
    peeked_text_.resize(byte_count);
    const std::span<std::byte> rest = std::as_writable_bytes(std::span(peeked_text_)).subspan(available_bytes);
    peeked_text_.resize(available_bytes + read_unpeeked(rest));
  }
  return std::string_view(peeked_text_).substr(peeked_offset_, byte_count);
}

std::size_t InputStream::read_unpeeked(std::span<std::byte> buffer) {
  if (!decompressor_) {
    const std::size_t buffered_bytes = std::min(input_.size(), buffer.size());
    std::copy_n(input_.data(), buffered_bytes, buffer.data());
    input_ = input_.subspan(buffered_bytes);
    const std::span<std::byte> rest = buffer.subspan(buffered_bytes);
    const std::size_t byte_count = regular_file_ ? file_.read_at(file_offset_, rest) : file_.read_next(rest);
    file_offset_ += byte_count;
    return buffered_bytes + byte_count;
  }
  std::span<std::byte> output = buffer;
  while (!output.empty()) {
    if (input_.empty()) {
      fill_input(kIoWindowBytes);
    }
    const bool is_at_end = input_.empty();
    if (is_at_end && is_between_frames_) {
      break;
    }
    const std::size_t free_bytes = output.size();
    is_between_frames_ = decompressor_->decompress_bytes(input_, output);
    if (is_at_end && !is_between_frames_ && output.size() == free_bytes) {
      throw InputError("the compressed data is truncated; copy the file again");
    }
  }
  return buffer.size() - output.size();
}

}  // namespace rankscan::replay
