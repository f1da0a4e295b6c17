#include "spool/exchange.h"

namespace hitless::spool {
namespace {

constexpr size_t kPieceSize = 512 * kKiB;
constexpr size_t kFetchedPerWrite = 3 * kMiB;
constexpr int kInspectionsWithoutPiece = 5;

void CutHead(const Index& index, exchange::Piece& piece) {
  piece.cursor = index.cursor;
  if (!index.head) return;
  const Head& head = *index.head;
  piece.head = {head.summary,      head.branch,        {},          head.is_partial, head.is_salvaged, head.index,
                head.loss_ends_at, head.lacks_through, head.origin, head.maker,      head.went_on_from};
  uint32_t next = piece.answers.release_piece;
  for (size_t size = 0; next < index.head->releases.size() && size < kPieceSize; ++next)
    size += piece.head->releases.emplace_back(index.head->releases[next]).bytes();
  if (next < index.head->releases.size()) piece.next = {.edition = piece.answers.edition, .release_piece = next};
}

}  // namespace

// A block that turns out to be damaged changes the edition. The other machine then asks for the new one.
std::optional<exchange::Piece> CutPiece(Collection& collection, const exchange::Want& want) {
  const auto is_wanted = [&](const auto& entry) { return entry.second.index.Edition() == want.edition; };
  const auto found = std::ranges::find_if(collection.spools(), is_wanted);
  if (found == collection.spools().end()) return std::nullopt;
  Spool& spool = found->second;
  exchange::Piece piece{.answers = want};
  if (want.from == 0) CutHead(spool.index, piece);
  if (piece.next) return piece;
  auto next = spool.index.blocks.lower_bound(want.from);
  for (size_t size = 0; next != spool.index.blocks.end() && size < kPieceSize; ++next) {
    auto read = collection.Read(spool, next->first);
    auto* const block = std::get_if<mailbox::SpoolBlock>(&read);
    if (block == nullptr) return std::nullopt;
    size += SizeOf(piece.blocks.emplace_back(std::move(*block)));
  }
  if (next != spool.index.blocks.end()) piece.next = {want.edition, next->first};
  return piece;
}

bool Fetcher::Lacks(const exchange::Listed& listed) const {
  const Spool* const own = collection_.Find(listed.label.id);
  if (own == nullptr) return true;
  if (!own->index.is_damaged() || own->is_finished) return false;
  const SpoolDigest edition = own->index.Edition();
  const auto merged = merged_.find(own->id());
  const bool adds_nothing =
      merged != merged_.end() && merged->second.first == edition && merged->second.second.contains(listed.edition);
  return listed.edition != edition && !adds_nothing;
}

std::optional<exchange::Want> Fetcher::Choose(std::span<const exchange::Listed> lacking, uint64_t memory) {
  if (incoming_) {
    const auto same = std::ranges::find_if(
        lacking, [&](const exchange::Listed& listed) { return listed.label.id == incoming_->index.label.id; });
    if (same == lacking.end()) return std::nullopt;  // It comes from another machine.
    if (same->edition == incoming_->want.edition) return incoming_->want;
    if (incoming_->idle == 0) return std::nullopt;  // So it does, or else it has just been found damaged.
    Abandon();
  }
  if (lacking.empty() || bytes_in_memory() >= memory) return std::nullopt;
  incoming_ = {.want = {lacking.front().edition}, .index = {.label = lacking.front().label}};
  incoming_->stays_in_memory = collection_.Find(lacking.front().label.id) != nullptr;  // to be merged with that
  return incoming_->want;
}

void Fetcher::OnPiece(exchange::Piece piece, uint64_t wal_room) {
  if (!incoming_ || piece.answers != incoming_->want) return;
  ++pieces_;
  incoming_->idle = 0;
  if (piece.head && incoming_->index.head) {
    std::ranges::move(piece.head->releases, std::back_inserter(incoming_->index.head->releases));
  } else if (piece.answers.from == 0) {
    incoming_->index.head = std::move(piece.head);
    incoming_->index.cursor = std::move(piece.cursor);
  }
  for (mailbox::SpoolBlock& block : piece.blocks) {
    incoming_->size += SizeOf(block);
    const uint32_t number = block.number;
    incoming_->blocks[number] = std::move(block);
  }
  if (piece.next) incoming_->want = *piece.next;
  const bool is_write_due = piece.next ? incoming_->size >= kFetchedPerWrite : incoming_->index.file_size > 0;
  if (is_write_due && !incoming_->stays_in_memory) return Write(/*is_last=*/!piece.next, wal_room);
  if (!piece.next) Complete(*std::exchange(incoming_, std::nullopt));
}

void Fetcher::Write(bool is_last, uint64_t wal_room) {
  incoming_->size = 0;
  if (!collection_.WriteArriving(incoming_->index, std::exchange(incoming_->blocks, {}), is_last, wal_room)) {
    incoming_ = {
        .want = {incoming_->want.edition}, .index = {.label = incoming_->index.label}, .stays_in_memory = true};
  } else if (is_last) {
    incoming_.reset();
  }
}

void Fetcher::Abandon() {
  if (incoming_->index.file_size > 0) collection_.AbandonArriving(incoming_->index.label.id);
  incoming_.reset();
}

// Two damaged copies may make a sound one.
void Fetcher::Complete(Incoming incoming) {
  const SpoolId id = incoming.index.label.id;
  if (Spool* const own = collection_.Find(id)) {
    if (!own->index.is_damaged() || own->is_finished) return;
    if (!incoming.index.head) incoming.index.head = own->index.head;
    for (uint32_t number = 1; number <= own->index.label.blocks; ++number) {
      if (incoming.blocks.contains(number) || !own->index.blocks.contains(number)) continue;
      auto read = collection_.Read(*own, number);
      if (auto* const block = std::get_if<mailbox::SpoolBlock>(&read)) {
        incoming.blocks[number] = std::move(*block);
      } else if (std::get<Collection::Absence>(read) == Collection::Absence::kForNow) {
        return;
      }
    }
  }
  collection_.Add(std::move(incoming.index), std::move(incoming.blocks));
  const Index& index = collection_.Find(id)->index;
  if (!index.is_damaged()) {
    merged_.erase(id);
  } else {
    auto& [edition, others] = merged_[id];
    if (std::exchange(edition, index.Edition()) != edition) others.clear();
    others.insert(incoming.want.edition);
  }
}

void Fetcher::Inspect() {
  if (incoming_ && ++incoming_->idle > kInspectionsWithoutPiece) Abandon();
  std::erase_if(merged_, [&](const auto& entry) { return collection_.Find(entry.first) == nullptr; });
}

uint64_t Fetcher::bytes_in_memory() const {
  uint64_t total = incoming_ ? incoming_->size : 0;
  for (const auto& [id, spool] : collection_.spools()) {
    if (spool.draft && !spool.draft->consignment) total += spool.draft->size;
  }
  return total;
}

}  // namespace hitless::spool
