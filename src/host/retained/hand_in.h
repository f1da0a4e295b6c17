#pragma once

#include "host/retained/archive.h"
#include "host/spool/courier.h"
#include "host/spool/disk_folder.h"

// A machine that has lost its side may have the only copy of some retained reads. It offers its files to the pair's
// primary, by the courier of the spools, and removes each once both of the pair's disks have it.
namespace hitless::host {

inline constexpr char kArchivePrefix[] = "retained-";

// A spare may serve several pairs from one `state_dir`.
inline std::filesystem::path ArchivePath(const std::filesystem::path& state_dir, const std::string& pair) {
  return state_dir / (kArchivePrefix + pair);
}

struct ArchiveOffer {
  static constexpr uint8_t kType = 2;  // beside spool::exchange::Message
  std::vector<Archive::File> files;    // the oldest first
  std::optional<Archive::File> given;  // as the last reply wanted
  Bytes contents;

  static void Fields(auto& self, auto&& visit) { visit(self.files, self.given, self.contents); }
};

struct ArchiveOfferReply {
  static constexpr uint8_t kType = 3;
  std::vector<Archive::File> needless;  // They are released, or sound on both disks.
  std::optional<Archive::File> wanted;

  static void Fields(auto& self, auto&& visit) { visit(self.needless, self.wanted); }
};

// The primary's part, once it has stored what was given. `mates` is what its mate has last listed.
ArchiveOfferReply ReplyToOffer(const ArchiveOffer& offer, const Archive& own, const Archive::Inventory& mates);

// The other machine's part. No gateway may use that folder meanwhile.
class ArchiveHandIn {
 public:
  ArchiveHandIn(std::filesystem::path folder, EventLog& log);
  ~ArchiveHandIn() { courier_.Stop(); }

  // About once a second. It goes on by itself for as long as files flow.
  void Step(const Config& config);

 private:
  void Offer(const std::optional<Archive::File>& wanted);
  void OnReply(ByteView bytes);

  DiskFolder folder_;
  Archive archive_{folder_};
  bool is_open_ = false;
  std::atomic<bool> is_calling_ = false;
  std::set<Archive::File> unreadable_;
  std::optional<Archive::File> last_given_;
  Courier courier_;
};

}  // namespace hitless::host
