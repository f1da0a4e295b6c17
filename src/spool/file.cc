#include "spool/file.h"

#include <fmt/core.h>

#include <charconv>

namespace hitless::spool {
namespace {

constexpr std::string_view kPartialSuffix = ".partial";
constexpr size_t kPrefixSize = sizeof(SpoolId) + 2 * sizeof(uint32_t);
constexpr size_t kMaxBodySize = 4 * kMiB;  // well above a block that ends in the largest message
constexpr size_t kMostCompanions = 64;     // well above what a library reads together

enum class Kind : uint8_t { kSummary, kBlock };

void AppendChecked(Bytes& out, SpoolId id, const auto&... fields) {
  const size_t start = out.size();
  out.resize(start + kPrefixSize);
  Encoder{out}(fields...);
  const ByteView body = ByteView(out).subspan(start + kPrefixSize);
  Bytes prefix;
  Encoder{prefix}(id, static_cast<uint32_t>(body.size()), Crc32c(body));
  std::ranges::copy(prefix, out.data() + start);
}

// The body of the frame at `offset`, if it is sound.
std::optional<Bytes> ReadChecked(Folder& folder, const std::string& name, SpoolId id, uint64_t offset) {
  const Bytes prefix = folder.Read(name, offset, kPrefixSize).value_or(Bytes());
  SpoolId marker;
  uint32_t size = 0;
  uint32_t checksum = 0;
  Decoder decoder(prefix);
  decoder(marker, size, checksum);
  if (!decoder.ok() || marker != id || size == 0 || size > kMaxBodySize) return std::nullopt;
  std::optional<Bytes> body = folder.Read(name, offset + kPrefixSize, size);
  return body && body->size() == size && Crc32c(*body) == checksum ? std::move(body) : std::nullopt;
}

// The next place from `offset` on where a frame may begin. What the disk will not give up is stepped over.
std::optional<uint64_t> FindFrame(Folder& folder, SpoolId id, uint64_t offset) {
  constexpr size_t kWindow = 4 * kKiB;
  constexpr int kMostUnreadableWindows = 1024;
  Bytes marker;
  Encoder{marker}(id);
  for (int unreadable = 0; unreadable < kMostUnreadableWindows; offset += kWindow - marker.size()) {
    const std::optional<Bytes> window = folder.Read(FileName(id), offset, kWindow);
    unreadable = window ? 0 : unreadable + 1;
    if (!window) continue;
    const auto found = std::search(window->begin(), window->end(), marker.begin(), marker.end());
    if (found != window->end()) return offset + (found - window->begin());
    if (window->size() < kWindow) break;
  }
  return std::nullopt;
}

struct Frame {
  Label label;
  std::variant<mailbox::SpoolSummary, mailbox::SpoolBlock> content;
  size_t size = 0;
};

std::optional<Frame> ReadFrame(Folder& folder, SpoolId id, uint64_t offset) {
  const std::optional<Bytes> body = ReadChecked(folder, FileName(id), id, offset);
  if (!body) return std::nullopt;
  Frame frame{.size = kPrefixSize + body->size()};
  Kind kind{};
  Decoder decoder(*body);
  decoder(frame.label, kind);
  if (frame.label.version != Label::kVersion) return std::nullopt;
  if (kind == Kind::kBlock) frame.content.emplace<mailbox::SpoolBlock>();
  std::visit(decoder, frame.content);
  if (auto* const block = std::get_if<mailbox::SpoolBlock>(&frame.content))
    decoder(Appended(block->checkpoint), Appended(block->fragments));
  decoder(Appended(frame.label.wal_synced));
  return decoder.ok() ? std::optional(std::move(frame)) : std::nullopt;
}

// Without a sound cursor, the reader gets again what it has released.
void ReadCursor(Folder& folder, Index& index) {
  if (const auto cursor = ReadChecked(folder, CursorName(index.label.id), index.label.id, 0))
    Decoder{*cursor}(index.cursor, Appended(index.companions));
}

}  // namespace

mailbox::SpoolCount Index::Unreleased() const {
  mailbox::SpoolCount total;
  for (auto block = blocks.lower_bound(cursor.block); block != blocks.end(); ++block) {
    const auto [messages, sends] = block->second.count;
    const uint64_t released = block->first == cursor.block ? std::min<uint64_t>(cursor.item, messages + sends) : 0;
    total.messages += messages - std::min(released, messages);
    total.sends += sends - (released - std::min(released, messages));
  }
  return total;
}

bool Index::Release(mailbox::SpoolPlace before, std::span<const mailbox::SpoolCursor> others) {
  bool moves = before > cursor;
  cursor = std::max(cursor, before);
  for (const mailbox::SpoolCursor& other : others) {
    const auto known = std::ranges::find(companions, other.id, &mailbox::SpoolCursor::id);
    if (known == companions.end() && companions.size() < kMostCompanions) {
      companions.push_back(other);
      moves = true;
    } else if (known != companions.end() && other.before > known->before) {
      *known = other;
      moves = true;
    }
  }
  return moves;
}

// Without an epoch or a summary, it never passes for the latest copy.
void Index::HideAllButFragments() {
  label = {.id = label.id, .application = label.application, .lineage = label.lineage, .blocks = label.blocks};
  summary = {};
  std::erase_if(blocks, [](const auto& entry) { return !entry.second.has_fragments; });
}

std::string ToString(SpoolId id) { return fmt::format("{:016x}", id.value); }
std::string FileName(SpoolId id) { return ToString(id) + ".spool"; }
std::string CursorName(SpoolId id) { return ToString(id) + ".cursor"; }
std::string PartialName(const std::string& name) { return name + std::string(kPartialSuffix); }
bool IsPartial(std::string_view name) { return name.ends_with(kPartialSuffix); }

std::optional<SpoolId> IdOfFile(std::string_view name) {
  SpoolId id;
  std::from_chars(name.data(), name.data() + name.size(), id.value, 16);
  return name == FileName(id) ? std::optional(id) : std::nullopt;
}

void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolSummary& summary) {
  AppendChecked(out, label.id, label, Kind::kSummary, summary, label.wal_synced);
}

void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolBlock& block) {
  AppendChecked(out, label.id, label, Kind::kBlock, block, block.checkpoint, block.fragments, label.wal_synced);
}

Index ReadIndex(Folder& folder, SpoolId id) {
  Index index{.label = {.id = id}};
  bool has_summary = false;
  for (std::optional<uint64_t> offset = 0; offset;) {
    const std::optional<Frame> frame = ReadFrame(folder, id, *offset);
    if (!frame) {
      offset = FindFrame(folder, id, *offset + 1);
      continue;
    }
    index.label = frame->label;
    if (const auto* block = std::get_if<mailbox::SpoolBlock>(&frame->content)) {
      index.blocks[block->number] = {{block->messages.size(), block->sends.size()}, *offset, !block->fragments.empty()};
    } else {
      index.summary = std::get<mailbox::SpoolSummary>(frame->content);
      has_summary = true;
    }
    index.file_size = *offset += frame->size;
  }
  index.damaged = !has_summary || index.blocks.size() < index.label.blocks;
  ReadCursor(folder, index);
  return index;
}

Index ReadHead(Folder& folder, SpoolId id) {
  const std::optional<Frame> frame = ReadFrame(folder, id, 0);
  Index index{.label = frame ? frame->label : Label{.id = id}, .damaged = !frame};
  ReadCursor(folder, index);
  return index;
}

std::optional<mailbox::SpoolBlock> ReadBlock(Folder& folder, SpoolId id, uint64_t offset) {
  std::optional<Frame> frame = ReadFrame(folder, id, offset);
  auto* const block = frame ? std::get_if<mailbox::SpoolBlock>(&frame->content) : nullptr;
  return block ? std::optional(std::move(*block)) : std::nullopt;
}

Folder::Error WriteCursor(Folder& folder, const Index& index) {
  const SpoolId id = index.label.id;
  const std::string partial = PartialName(CursorName(id));
  Bytes frame;
  AppendChecked(frame, id, index.cursor, index.companions);
  Folder::Error error = folder.Remove(partial);
  if (!error) error = folder.Append(partial, frame);
  if (!error) error = folder.Rename(partial, CursorName(id));
  if (error) folder.Remove(partial);
  return error;
}

std::optional<Leftover> CutToFragments(Folder& folder, const Index& index) {
  std::vector<mailbox::SpoolBlock> blocks;
  size_t bytes = 0;
  for (auto entry = index.blocks.begin(); entry != index.blocks.end() && bytes < Leftover::kMostBytes; ++entry) {
    if (!entry->second.has_fragments) continue;
    std::optional<mailbox::SpoolBlock> block = ReadBlock(folder, index.label.id, entry->second.offset);
    if (!block) return std::nullopt;
    for (const mailbox::SpooledFragment& one : block->fragments) bytes += sctp::Charge(one.chunk.payload.size());
    block->number = static_cast<uint32_t>(blocks.size() + 1);
    blocks.push_back(*std::move(block));
  }
  Leftover cut{.index = {.label = index.label, .cursor = index.cursor, .companions = index.companions}};
  cut.index.HideAllButFragments();
  cut.index.label.blocks = static_cast<uint32_t>(blocks.size());
  AppendFrame(cut.file, cut.index.label, cut.index.summary);
  for (const mailbox::SpoolBlock& block : blocks) {
    cut.index.blocks[block.number] = {.offset = cut.file.size(), .has_fragments = true};
    AppendFrame(cut.file, cut.index.label, block);
  }
  cut.index.file_size = cut.file.size();
  return cut;
}

Folder::Error WriteLeftover(Folder& folder, const Leftover& leftover) {
  const SpoolId id = leftover.index.label.id;
  const std::string partial = PartialName(FileName(id));
  Folder::Error error = folder.Remove(partial);
  if (!error) error = WriteCursor(folder, leftover.index);
  if (!error) error = folder.Append(partial, leftover.file);
  if (!error) error = folder.Rename(partial, FileName(id));
  if (error) folder.Remove(partial);
  return error;
}

Folder::Error SetAside(Folder& folder, SpoolId id) {
  const Folder::Error error = folder.Rename(FileName(id), ToString(id) + ".damaged");
  return error ? error : folder.Remove(CursorName(id));
}

// The spool first: without its cursor it would be read from the start.
Folder::Error RemoveFiles(Folder& folder, SpoolId id) {
  const Folder::Error error = folder.Remove(FileName(id));
  return error ? error : folder.Remove(CursorName(id));
}

}  // namespace hitless::spool
