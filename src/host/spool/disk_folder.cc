#include "host/spool/disk_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "host/system/disk_read.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "host/system/file_descriptor.h"
#include "host/wal/wal_folder.h"

namespace hitless::host {
namespace {

using Error = spool::Folder::Error;

Error Failure(const char* action, const std::filesystem::path& path) {
  const int error = errno;
  return std::string(SystemError(action + (" " + path.string()), error).message());
}

Error SyncNames(const std::filesystem::path& path) {
  const absl::Status status = SyncFolder(path);
  return status.ok() ? Error() : std::string(status.message());
}

}  // namespace

std::optional<std::vector<std::string>> DiskFolder::List() {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory) return std::nullopt;
  return names;
}

std::optional<Bytes> DiskFolder::Read(const std::string& name, uint64_t offset, size_t size) {
  const FileDescriptor file = OpenStoredFile(path_ / name);
  if (!file.valid()) return errno == ENOENT ? std::optional(Bytes()) : std::nullopt;
  Bytes bytes(size);
  const std::optional<size_t> count = ReadStored(file.get(), offset, bytes);
  if (!count) return std::nullopt;
  bytes.resize(*count);
  return bytes;
}

// A file's name counts only once it has been renamed, which makes the name durable.
Error DiskFolder::Append(const std::string& name, uint64_t offset, ByteView bytes) {
  if (mkdir(path_.c_str(), 0700) != 0 && errno != EEXIST) return Failure("make", path_);
  const std::filesystem::path path = path_ / name;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | (offset == 0 ? O_CREAT : 0), 0600));
  if (!file.valid()) return Failure("open", path);
  if (lseek(file.get(), 0, SEEK_END) != static_cast<off_t>(offset))
    return "something else has changed " + path.string();
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written < 0) return Failure("write", path);
    bytes = bytes.subspan(static_cast<size_t>(written));
  }
  return fdatasync(file.get()) == 0 ? Error() : Failure("sync", path);
}

Error DiskFolder::Rename(const std::string& from, const std::string& to) {
  if (rename((path_ / from).c_str(), (path_ / to).c_str()) != 0) return Failure("rename", path_ / from);
  const Error error = SyncNames(path_);
  return error ? error : SyncNames(path_.parent_path());
}

Error DiskFolder::Remove(const std::string& name) {
  if (unlink((path_ / name).c_str()) == 0) return SyncNames(path_);
  return errno == ENOENT ? Error() : Failure("remove", path_ / name);
}

std::optional<uint64_t> DiskFolder::Room() {
  std::error_code error;
  const std::filesystem::path there = std::filesystem::exists(path_, error) ? path_ : path_.parent_path();
  const uint64_t available = std::filesystem::space(there, error).available;
  return error ? std::nullopt : std::optional(available);
}

uint64_t DiskFolder::RoomOfWal() { return WalBytesIn(path_.parent_path()); }

}  // namespace hitless::host
