#pragma once

#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace hitless {

// Bytes that are written once, and then passed on by reference, to other threads too.
//
// They lie in pieces of counted blocks. A copy shares the pieces, and bytes that have been written never change. So
// each copy may belong to another thread, while the writer goes on in the rest of its block. Blocks are freed whole,
// which wastes little as long as bytes are dropped in about the order of their writing. See journal/shared-bytes.md.
class SharedBytes {
 public:
  struct Piece {
    std::shared_ptr<const void> block;
    ByteView bytes;
  };

  // Room for bytes that are soon dropped, and not cleared. It may take a block of four times their size.
  static std::span<uint8_t> Borrow(size_t size, std::shared_ptr<const void>& block);

  SharedBytes() = default;
  explicit SharedBytes(ByteView bytes) { Append(*this, bytes); }
  SharedBytes(const SharedBytes& other) : pieces_(other.pieces().begin(), other.pieces().end()), size_(other.size_) {}
  SharedBytes(SharedBytes&& other) noexcept { swap(other); }
  SharedBytes& operator=(SharedBytes other) noexcept {
    swap(other);
    return *this;
  }
  ~SharedBytes() = default;

  // Makes it `more` bytes longer, all in one piece. The caller must write them before anything else is done with it.
  friend uint8_t* Extend(SharedBytes& bytes, size_t more) {
    if (!bytes.ends_at_room_ || more > bytes.room_.size()) [[unlikely]]
      return bytes.AddPiece(more);
    bytes.LengthenLastPiece(more);
    return bytes.TakeRoom(more);
  }
  friend void Append(SharedBytes& to, ByteView from) {
    if (!from.empty()) std::memcpy(Extend(to, from.size()), from.data(), from.size());
  }
  // Copies only pieces so small that to count them would cost more.
  friend void Append(SharedBytes& to, const SharedBytes& from);

  // Takes back the last Extend, which was by `size`.
  void Retract(size_t size) {
    ByteView& last = pieces_.back().bytes;
    last = last.first(last.size() - size);
    if (last.empty()) pieces_.pop_back();
    size_ -= size;
    ends_at_room_ = false;
  }
  // Returns the content, and keeps the room for more.
  SharedBytes Take();
  // These two take from the front. The second moves as much as fits, and returns the part that it has filled.
  void Pop(size_t size);
  ByteView PopInto(std::span<uint8_t> space);

  std::span<const Piece> pieces() const { return std::span(pieces_).subspan(popped_); }  // None is empty.
  ByteView front() const { return pieces().front().bytes; }
  Bytes Flat() const;
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  void swap(SharedBytes& other) noexcept;

 private:
  static constexpr size_t kClaimedAhead = kKiB;

  uint8_t* AddPiece(size_t size);
  void LengthenLastPiece(size_t more) {
    ByteView& last = pieces_.back().bytes;
    last = {last.data(), last.size() + more};
    size_ += more;
  }
  uint8_t* TakeRoom(size_t size) {
    ClaimLines(kClaimedAhead, kClaimedAhead + size);
    return std::exchange(room_, room_.subspan(size)).data();
  }
  // Other cores have read a block that is used again, and each store would wait for them to give up its line.
  void ClaimLines(size_t from, size_t end) const {
    for (size_t at = from; at < std::min(end, room_.size()); at += kCacheLine) PrefetchForWriting(room_.data() + at);
  }

  std::vector<Piece> pieces_;
  size_t popped_ = 0;  // of those
  size_t size_ = 0;
  std::shared_ptr<const void> block_;  // that is being written
  std::span<uint8_t> room_;            // the rest of it, which no copy can see
  bool ends_at_room_ = false;          // The last piece does.
};

}  // namespace hitless
