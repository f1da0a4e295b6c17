#pragma once

#include <future>

#include "base/time.h"
#include "host/system/worker.h"
#include "spool/folder.h"

namespace hitless::host {

// Turns a disk that hangs into one that fails, so that a spool which is still in memory can be read and handed to
// another machine meanwhile. The calls run on a thread of their own. One that is late fails, and so does every call
// after it until it has returned. It may yet take effect, which the shelf allows of any call that has failed.
class TimedFolder final : public spool::Folder {
 public:
  static constexpr Duration kLeastPatience = 5s;

  explicit TimedFolder(std::shared_ptr<spool::Folder> folder, Duration patience = kLeastPatience)
      : folder_(std::move(folder)), patience_(patience) {}
  ~TimedFolder() override;

  std::optional<std::vector<std::string>> List() override;
  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override;
  Error Append(const std::string& name, uint64_t offset, ByteView bytes) override;
  Error Rename(const std::string& from, const std::string& to) override;
  Error Remove(const std::string& name) override;
  std::optional<uint64_t> Room() override;
  uint64_t RoomOfWal() override;

 private:
  using Job = std::packaged_task<void()>;

  bool Hangs();
  // `call` must own its arguments.
  template <typename Result>
  Result Run(Result if_late, std::function<Result(spool::Folder&)> call);

  std::shared_ptr<spool::Folder> folder_;
  Duration patience_;
  std::future<void> late_;
  std::unique_ptr<Worker<Job>> worker_ = std::make_unique<Worker<Job>>("spool-disk", [](std::span<Job> jobs) {
    for (Job& job : jobs) job();
  });
};

}  // namespace hitless::host
