#pragma once

#include "host/admin/client.h"
#include "host/admin/server.h"
#include "host/retained/archive.h"

// How the mate and `hitless mailbox` read a machine's Archive. The admin port is in clear, so each question and each
// answer is sealed with the pair's key. An answer is bound to its question, and so cannot be replayed.
namespace hitless::host {

inline constexpr const char* kArchivePath = "/retained";

struct ArchiveQuestion {
  uint64_t known_edition = 0;
  std::optional<Archive::File> file;  // to read it, in place of the inventory

  static void Fields(auto& self, auto&& visit) { visit(self.known_edition, self.file); }
};

struct ArchiveAnswer {
  Archive::Inventory inventory;
  bool has_file = false;
  Bytes contents;
  bool is_readable = true;
  std::vector<Archive::File> sole_files;  // as the primary's state names them (see Archivist)
  std::vector<Archive::File> offered;     // by a machine that has lost its side, and yet to come

  static void Fields(auto& self, auto&& visit) {
    auto& listed = self.inventory;
    visit(listed.edition, listed.at_work, listed.files, listed.releases, self.has_file, self.contents,
          Appended(self.is_readable), Appended(listed.damaged), Appended(listed.has_unchecked),
          Appended(self.sole_files), Appended(self.offered));
  }
};

absl::StatusOr<ArchiveAnswer> AskArchive(const AdminClient& machine, const Key& key, const ArchiveQuestion& question);
AdminReply AnswerForArchive(const AdminRequest& request, std::span<const Key> accepted,
                            const std::function<ArchiveAnswer(const ArchiveQuestion&)>& answer);

}  // namespace hitless::host
