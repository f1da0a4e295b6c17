#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <cstdio>
#include <functional>
#include <map>
#include <memory>

#include "aside/lines.h"
#include "mailbox/retained_block.h"

namespace hitless::aside {

// All of an application's messages that are in doubt: those that are set aside, and the copies of what programs that
// have ended had read without a receipt. Each is listed once.
//
// The first line sums up the rest, and there may be millions. So the copies wait in a temporary file.
class OneList {
 public:
  struct Choice {
    bool all_copies = false;                 // also those that are finished, or of the program that is at work
    absl::flat_hash_set<std::string> names;  // none for all
  };

  OneList(std::string application, Choice choice) : application_(std::move(application)), choice_(std::move(choice)) {}

  // These come first, since their reasons say more than a copy's.
  void AddSetAside(Item item);
  void SetLineage(uint64_t lineage) { lineage_ = lineage; }  // the present one, ahead of the blocks
  // Each run's blocks come in order, though some may come again.
  void AddBlock(ByteView encoded, uint32_t run_at_work);

  std::optional<std::string> MissingName() const;  // one that was chosen, and not found
  // It calls `print` with each line. `is_whole` says whether every block that the pair has kept was added.
  absl::Status Print(int64_t now, bool is_whole, const std::function<void(const std::string&)>& print);

 private:
  using Names = absl::flat_hash_map<std::string, bool>;

  struct Run {
    uint64_t reads = 0;
    uint64_t without_receipt = 0;
    uint64_t found_without_receipt = 0;
    int64_t whole_since = 0;  // zero if none of its copies has left
  };

  struct Origin {
    std::optional<uint64_t> reader;  // of a proxy's copy
    uint64_t tsn = 0;
    bool is_spared = false;

    static void Fields(auto& self, auto&& visit) { visit(self.reader, self.tsn, self.is_spared); }
  };

  bool IsChosen(const Item& item) const { return choice_.names.empty() || choice_.names.contains(item.name); }
  Run* Count(const mailbox::RetainedBlock& block);
  std::pair<Names::iterator, bool> Remember(const std::string& name);  // and says whether it is new
  void AddCopy(Item item, Run* run, bool has_ended);
  void Keep(const Item& item, Origin origin);
  absl::Status EachKept(const std::function<void(const Item&)>& take);
  absl::Status EachKept(bool that_is_spared, const std::function<void(const Item&)>& take);
  std::string FirstLine(int64_t now, bool is_whole, uint64_t messages) const;

  std::string application_;
  Choice choice_;
  std::optional<uint64_t> lineage_;
  std::vector<Item> set_aside_;
  absl::flat_hash_set<std::string> set_aside_names_;
  std::map<uint32_t, Run> runs_;
  int64_t oldest_copy_ = INT64_MAX;
  // Whether a copy without a receipt was among those of each name. Repeats are never far apart.
  Names names_;
  Names earlier_names_;
  absl::flat_hash_set<std::string> doubted_later_;                 // than its copy was kept
  absl::flat_hash_set<uint64_t> lost_readers_;                     // of a proxy
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> never_sent_;  // by reader and TSN
  bool has_spared_ = false;
  std::unique_ptr<FILE, int (*)(FILE*)> kept_{nullptr, std::fclose};
  uint64_t kept_count_ = 0;
  absl::flat_hash_set<std::string> found_;  // of the chosen names
  absl::Status status_;
};

}  // namespace hitless::aside
