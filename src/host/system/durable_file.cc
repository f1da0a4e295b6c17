#include "host/system/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <tuple>

#include "host/system/errors.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

absl::Status SyncFolder(const std::filesystem::path& path) {
  const FileDescriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return folder.valid() && fsync(folder.get()) == 0 ? absl::OkStatus() : SystemError("sync " + path.string());
}

absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view text) {
  const std::string draft = path.string() + ".new";
  unlink(draft.c_str());  // It may be another user's, or a link to anywhere.
  const FileDescriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
  if (struct stat folder; file.valid() && stat(path.parent_path().c_str(), &folder) == 0)
    std::ignore = fchown(file.get(), folder.st_uid, folder.st_gid);
  const bool written = file.valid() && write(file.get(), text.data(), text.size()) == std::ssize(text) &&
                       fsync(file.get()) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  return written ? SyncFolder(path.parent_path()) : SystemError("write " + path.string());
}

}  // namespace hitless::host
