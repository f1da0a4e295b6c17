#include "mailbox/table_feed.h"

namespace hitless::mailbox {
namespace {

constexpr int kTableStepsPerTurn = 8;
constexpr size_t kTableBytesPerTurn = 512 * kKiB;
// A worker for whom nothing changes is still told the version now and then, so that it resumes near the end.
constexpr uint64_t kMostVersionsUntold = Table::kMostTombstones / 4;

}  // namespace

TableFeed::TableFeed(const Store& store, std::string application, const frame::Attach& attach, Share share)
    : store_(&store),
      application_(std::move(application)),
      share_(share),
      term_(attach.term),
      wants_deletions_(attach.restores),
      reached_(attach.resuming ? attach.table_version : 0) {}

const Table* TableFeed::FindTable() {
  if (table_ == nullptr) table_ = store_->FindTable(application_);
  return table_;
}

template <typename Piece>
bool TableFeed::LoadAs(ByteBuffer& out) {
  const Table* const table = FindTable();
  if (table == nullptr) return true;
  if (table->forgotten_through() > std::max(reached_, began_at_)) reached_ = 0;
  if (reached_ == 0) began_at_ = table->version();
  for (int step = 0; step < kTableStepsPerTurn && out.size() < kTableBytesPerTurn; ++step) {
    Piece piece{frame::TableEntries{.term = term_, .after = reached_, .table_bytes = table->charge()}};
    piece.follows_ahead = std::exchange(was_ahead_, std::is_same_v<Piece, frame::TableAhead>);
    told_ = piece.through = reached_ = table->Pack(reached_, {share_, wants_deletions_ ? 0 : began_at_}, piece.entries);
    piece.may_replace = wants_deletions_ || reached_ > began_at_;
    AppendRecord(out, piece);
    if (reached_ == table->version()) return true;
  }
  return false;
}

template bool TableFeed::LoadAs<frame::TableEntries>(ByteBuffer& out);
template bool TableFeed::LoadAs<frame::TableAhead>(ByteBuffer& out);

TableFeed::Standing TableFeed::Tell(ByteBuffer& out, int64_t& credit, RequestNumber last_request) {
  const Table* const table = share_.seats > 1 ? FindTable() : nullptr;
  if (table == nullptr) return Standing::kCurrent;
  if (reached_ < table->forgotten_through() || reached_ > table->version()) {
    reached_ = UINT64_MAX;  // for good, though the table may grow past what a resumed WAL has forgotten
    return Standing::kOutOfReach;
  }
  for (int step = 0; !told_ || reached_ < table->version(); ++step) {
    if (credit <= 0) return Standing::kOutOfCredit;
    if (step == kTableStepsPerTurn || out.size() >= kTableBytesPerTurn) return Standing::kBehind;
    frame::TableEntries piece{.term = term_, .after = reached_, .last_request = last_request, .may_replace = true};
    piece.through = reached_ =
        table->Pack(reached_, {.share = share_, .tombstones_after = 0, .leaves_out_own = true}, piece.entries);
    // A later commit may have replaced some rows of an earlier one, so only the present version is whole.
    piece.is_partial = reached_ < table->version();
    const bool completes = was_partial_ && !piece.is_partial;
    if (piece.entries.empty() && !completes && told_ && reached_ < *told_ + kMostVersionsUntold) continue;
    told_ = reached_;
    was_partial_ = piece.is_partial;
    credit -= static_cast<int64_t>(piece.entries.size());
    AppendRecord(out, piece);
  }
  return Standing::kCurrent;
}

}  // namespace hitless::mailbox
