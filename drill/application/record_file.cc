#include "application/record_file.h"

#include <fcntl.h>
#include <unistd.h>

namespace hitless::drill {
namespace {

void Require(bool succeeded) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), "cannot write the record");
}

}  // namespace

RecordFile::RecordFile(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644)) {
  Require(file_ >= 0);
}

RecordFile::~RecordFile() { close(file_); }

void RecordFile::Flush() {
  for (auto bytes = std::as_bytes(std::span(buffer_)); !bytes.empty();) {
    const ssize_t written = write(file_, bytes.data(), bytes.size());
    Require(written > 0);
    bytes = bytes.subspan(written);
  }
  written_ += buffer_.size();
  buffer_.clear();
}

void RecordFile::Withdraw(size_t count) {
  written_ -= count;
  Require(ftruncate(file_, static_cast<off_t>(written_ * sizeof(peer::Record))) == 0);
}

}  // namespace hitless::drill
