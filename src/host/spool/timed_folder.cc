#include "host/spool/timed_folder.h"

namespace hitless::host {
namespace {

constexpr Duration kMostPatience = 80s;
constexpr const char* kHangs = "the disk does not answer";

}  // namespace

// Nothing can end a thread that waits for the disk, so it is left behind.
TimedFolder::~TimedFolder() {
  if (Hangs()) std::ignore = worker_.release();
}

// A disk that is merely slow must get to the end of a spool at last, so each late call earns it more time.
bool TimedFolder::Hangs() {
  if (!late_.valid()) return false;
  if (late_.wait_for(0s) != std::future_status::ready) return true;
  late_ = {};
  patience_ = std::min(2 * patience_, kMostPatience);
  return false;
}

template <typename Result>
Result TimedFolder::Run(Result if_late, std::function<Result(spool::Folder&)> call) {
  if (Hangs()) return if_late;
  const auto result = std::make_shared<Result>();
  Job job([result, folder = folder_, call = std::move(call)] { *result = call(*folder); });
  std::future<void> done = job.get_future();
  worker_->Push(std::move(job));
  if (done.wait_for(patience_) == std::future_status::ready) return std::move(*result);
  late_ = std::move(done);
  return if_late;
}

std::optional<std::vector<std::string>> TimedFolder::List() {
  return Run<std::optional<std::vector<std::string>>>({}, &spool::Folder::List);
}

std::optional<Bytes> TimedFolder::Read(const std::string& name, uint64_t offset, size_t size) {
  return Run<std::optional<Bytes>>({}, [=](spool::Folder& folder) { return folder.Read(name, offset, size); });
}

spool::Folder::Error TimedFolder::Append(const std::string& name, uint64_t offset, ByteView bytes) {
  return Run<Error>(kHangs, [name, offset, copy = Bytes(bytes.begin(), bytes.end())](spool::Folder& folder) {
    return folder.Append(name, offset, copy);
  });
}

spool::Folder::Error TimedFolder::Rename(const std::string& from, const std::string& to) {
  return Run<Error>(kHangs, [=](spool::Folder& folder) { return folder.Rename(from, to); });
}

spool::Folder::Error TimedFolder::Remove(const std::string& name) {
  return Run<Error>(kHangs, [=](spool::Folder& folder) { return folder.Remove(name); });
}

std::optional<uint64_t> TimedFolder::Room() { return Run<std::optional<uint64_t>>({}, &spool::Folder::Room); }

uint64_t TimedFolder::RoomOfWal() { return Run<uint64_t>(0, &spool::Folder::RoomOfWal); }

}  // namespace hitless::host
