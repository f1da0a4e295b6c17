#pragma once

#include "spool/collection.h"

// How spools get from machine to machine. Any machine calls the primary, which replies, and so on in turn. Each
// message lists what its sender has, may ask for a piece of something that the other has listed, and may bring the
// piece that was asked for. No message depends on the connection that it comes by, so any may be lost.
//
// A large copy is written as it arrives. If the disk fails that, it is fetched anew into memory, where it can be read.
namespace hitless::spool {

namespace exchange {

inline constexpr size_t kMaxSize = 32 * kMiB;

struct Listed {
  Label label;
  SpoolDigest edition;
  bool on_disk = false;
  std::optional<uint64_t> branch;  // as in Head, if that can be read

  static void Fields(auto& self, auto&& visit) {
    visit(self.label, self.label.wal_synced, self.edition, self.on_disk, self.branch);
  }
};

struct Want {
  SpoolDigest edition;
  uint32_t from = 0;           // a block, or zero for the head
  uint32_t release_piece = 0;  // of the head, which may be too large for one message

  friend bool operator==(const Want&, const Want&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.edition, self.from, self.release_piece); }
};

struct Piece {
  Want answers;
  std::optional<Head> head;  // with some of its releases. These two come only if the head is wanted.
  Cursor cursor;
  std::vector<mailbox::SpoolBlock> blocks;
  std::optional<Want> next;  // nothing at the end

  static void Fields(auto& self, auto&& visit) { visit(self.answers, self.head, self.cursor, self.blocks, self.next); }
};

struct Message {
  static constexpr uint8_t kType = 1;
  Standing standing = Standing::kOutsider;
  uint64_t digest = 0;  // as in Report
  std::vector<Listed> spools;
  std::vector<SpoolDigest> removed;   // by the sender's operator
  std::vector<SpoolDigest> finished;  // of those that the other has listed
  std::optional<Want> want;
  std::optional<Piece> piece;
  std::vector<uint8_t> unused;  // Version 3.0.0 has an empty list here.
  // The sender's names, if it has listed all that it has of any lineage but `living`.
  std::vector<MachineId> hands_in_as;
  std::optional<Lineage> living;

  static void Fields(auto& self, auto&& visit) {
    visit(self.standing, self.digest, self.spools, self.removed, self.finished, self.want, self.piece);
    if (self.piece && self.piece->head) Head::LaterFields(*self.piece->head, visit);
    visit(Appended(self.unused), Appended(self.hands_in_as), Appended(self.living));
    if (self.piece && self.piece->head) visit(Appended(self.piece->head->origin));
    for (auto& listed : self.spools) visit(Appended(listed.label.lineage.id));
    if (self.piece && self.piece->head) Head::LastFields(*self.piece->head, visit);
  }
};

}  // namespace exchange

// Some of a spool, for the operator's export. With block zero it begins with the head, less its releases.
struct Excerpt {
  struct Block {
    uint32_t number = 0;
    mailbox::SpoolCount count;
    static void Fields(auto& self, auto&& visit) { visit(self.number, self.count); }
  };

  Label label;
  std::vector<Block> contents;  // of the whole spool, with the head
  exchange::Piece piece;

  static void Fields(auto& self, auto&& visit) {
    visit(self.label, self.contents, self.piece);
    if (!self.piece.head) return;
    Head::LaterFields(*self.piece.head, visit);
    visit(Appended(self.piece.head->origin));
    Head::LastFields(*self.piece.head, visit);
  }
};

// Nothing, if that edition is not here, or cannot be read just now.
std::optional<exchange::Piece> CutPiece(Collection& collection, const exchange::Want& want);

// Fetches the spools that this machine lacks, or has only damaged, one at a time.
class Fetcher {
 public:
  explicit Fetcher(Collection& collection) : collection_(collection) {}

  void OnPiece(exchange::Piece piece, uint64_t wal_room);
  // Gives up on a machine that has stopped sending.
  void Inspect();
  bool Lacks(const exchange::Listed& listed) const;
  // What to ask of a machine that has those. It begins no spool while `memory` is used up.
  std::optional<exchange::Want> Choose(std::span<const exchange::Listed> lacking, uint64_t memory);

  bool is_fetching() const { return incoming_.has_value(); }
  uint64_t pieces() const { return pieces_; }
  uint64_t bytes_in_memory() const;

 private:
  struct Incoming {
    exchange::Want want;
    Index index;
    Blocks blocks;      // that have not been written
    uint64_t size = 0;  // of those
    bool stays_in_memory = false;
    int idle = 0;  // inspections since the last piece
  };

  void Write(bool is_last, uint64_t wal_room);
  void Abandon();
  void Complete(Incoming incoming);

  Collection& collection_;
  std::optional<Incoming> incoming_;
  // By damaged spool: its own edition, and the others that would add nothing to that.
  std::map<SpoolId, std::pair<SpoolDigest, std::set<SpoolDigest>>> merged_;
  uint64_t pieces_ = 0;
};

}  // namespace hitless::spool
