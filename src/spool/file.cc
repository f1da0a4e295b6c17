#include "spool/file.h"

#include <fmt/core.h>

#include <charconv>

#include "spool/stripes.h"

namespace hitless::spool {
namespace {

constexpr std::string_view kPartialSuffix = ".partial";
constexpr size_t kPrefixSize = sizeof(SpoolId) + 2 * sizeof(uint32_t);
constexpr size_t kMaxBodySize = 16 * kMiB;  // well above a head with the largest piece of releases

enum class Kind : uint8_t { kHead, kBlock };

void AppendChecked(Bytes& out, SpoolId id, const auto&... fields) {
  const size_t start = out.size();
  out.resize(start + kPrefixSize);
  Encoder{out}(fields...);
  const ByteView body = ByteView(out).subspan(start + kPrefixSize);
  Bytes prefix;
  Encoder{prefix}(id, static_cast<uint32_t>(body.size()), Crc32c(body));
  std::ranges::copy(prefix, out.data() + start);
}

// The body of a frame, if it is sound. `read` is given an offset in the frame, and a size.
std::optional<Bytes> CheckedBody(SpoolId id, auto&& read) {
  const Bytes prefix = read(0, kPrefixSize);
  SpoolId marker;
  uint32_t size = 0;
  uint32_t checksum = 0;
  Decoder decoder(prefix);
  decoder(marker, size, checksum);
  if (!decoder.ok() || marker != id || size == 0 || size > kMaxBodySize) return std::nullopt;
  Bytes body = read(kPrefixSize, size);
  return body.size() == size && Crc32c(body) == checksum ? std::optional(std::move(body)) : std::nullopt;
}

std::optional<Bytes> ReadChecked(Folder& folder, const std::string& name, SpoolId id, uint64_t offset) {
  return CheckedBody(id,
                     [&](size_t at, size_t size) { return folder.Read(name, offset + at, size).value_or(Bytes()); });
}

std::optional<Bytes> ReadFromParity(Folder& folder, SpoolId id, uint64_t offset) {
  const Bytes frames = ReadMended(folder, FileName(id), offset, id.value).value_or(Bytes());
  return CheckedBody(id, [&](size_t at, size_t size) {
    return at + size <= frames.size() ? Bytes(&frames[at], &frames[at] + size) : Bytes();
  });
}

// The next place from `offset` on where a frame may begin. What the disk will not give up is stepped over.
std::optional<uint64_t> FindFrame(Folder& folder, SpoolId id, uint64_t offset) {
  constexpr size_t kWindow = 4 * kKiB;
  constexpr int kMostUnreadableWindows = 1024;
  Bytes marker;
  Encoder{marker}(id);
  for (int unreadable = 0; unreadable < kMostUnreadableWindows; offset += kWindow - marker.size()) {
    const auto [window, unread_blocks] = ReadLegible(folder, FileName(id), offset, kWindow);
    unreadable = unread_blocks == 0 ? 0 : unreadable + 1;
    const auto found = std::search(window.begin(), window.end(), marker.begin(), marker.end());
    if (found != window.end()) return offset + (found - window.begin());
    if (window.size() < kWindow) break;
  }
  return std::nullopt;
}

struct RestOfHead {
  const Head& head;
  static void Fields(auto& self, auto&& visit) { Head::LaterFields(self.head, visit); }
};

struct Frame {
  Label label;
  std::variant<Head, mailbox::SpoolBlock> content;
  size_t size = 0;
  uint32_t release_pieces = 0;  // in all the frames of the head
  bool is_mended = false;
};

std::optional<Frame> ReadFrame(Folder& folder, SpoolId id, uint64_t offset) {
  std::optional<Bytes> body = ReadChecked(folder, FileName(id), id, offset);
  const bool is_bad = !body;
  if (is_bad) body = ReadFromParity(folder, id, offset);
  if (!body) return std::nullopt;
  Frame frame{.size = kPrefixSize + body->size(), .is_mended = is_bad};
  Kind kind{};
  Decoder decoder(*body);
  decoder(frame.label, kind);
  if (frame.label.version != Label::kVersion) return std::nullopt;
  if (kind == Kind::kBlock) {
    decoder(frame.content.emplace<mailbox::SpoolBlock>(), Appended(frame.label.wal_synced));
  } else {
    Head& head = std::get<Head>(frame.content);
    decoder(head.summary, Appended(frame.label.wal_synced), Appended(head.branch), Appended(head.releases),
            Appended(frame.release_pieces), Appended(head.is_partial));
    Head::LaterFields(head, decoder);
  }
  decoder(Appended(frame.label.lineage.id));
  if (auto* const head = std::get_if<Head>(&frame.content)) {
    decoder(Appended(head->origin));
    Head::LastFields(*head, decoder);
  }
  return decoder.ok() ? std::optional(std::move(frame)) : std::nullopt;
}

// Without a sound cursor, only the log knows what has been released.
void ReadCursor(Folder& folder, Index& index) {
  const auto cursor = ReadChecked(folder, CursorName(index.label.id), index.label.id, 0);
  if (cursor && !index.is_leftover()) Decoder{*cursor}(index.cursor);
}

std::optional<uint64_t> NumberIn(std::string_view name) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number, 16);
  return error == std::errc() ? std::optional(number) : std::nullopt;
}

}  // namespace

Index::Entry Index::Entry::Of(const mailbox::SpoolBlock& block, uint64_t offset) {
  Entry entry{.count = {block.messages.size(), block.sends.size()}, .offset = offset, .is_table = block.is_table()};
  if (!block.fragments.empty())
    entry.fragments = {block.association.tags(), {block.fragments.front().tsn, block.fragments.back().tsn}};
  return entry;
}

SpoolDigest DigestOf(Mark mark, SpoolId id) {
  Bytes encoded;
  Encoder{encoded}(mark, id);
  return {Crc64(encoded)};
}

SpoolDigest Index::Edition() const {
  const SpoolDigest sound = DigestOf(Mark::kRead, label.id);
  if (!is_damaged()) return sound;
  Bytes readable;
  Encoder{readable}(head.has_value());
  for (const auto& [number, entry] : blocks) Encoder{readable}(number);
  return {Crc64(readable, sound.value)};
}

mailbox::SpoolCount Index::Unreleased() const {
  mailbox::SpoolCount total;
  const Place& place = cursor.before;
  for (auto block = blocks.lower_bound(place.block); block != blocks.end(); ++block) {
    const auto [messages, sends] = block->second.count;
    const uint64_t released = block->first == place.block ? std::min<uint64_t>(place.item, messages + sends) : 0;
    total.messages += messages - std::min(released, messages);
    total.sends += sends - (released - std::min(released, messages));
  }
  return total;
}

bool Index::HasUnreleasedTable() const {
  return std::any_of(blocks.lower_bound(cursor.before.block), blocks.end(),
                     [](const auto& block) { return block.second.is_table; });
}

std::string ToString(SpoolId id) { return fmt::format("{:016x}", id.value); }
std::string FileName(SpoolId id) { return ToString(id) + ".spool"; }
std::string CursorName(SpoolId id) { return ToString(id) + ".cursor"; }
std::string PartialName(const std::string& name) { return name + std::string(kPartialSuffix); }
bool IsPartial(std::string_view name) { return name.ends_with(kPartialSuffix); }

std::optional<SpoolId> IdOfFile(std::string_view name) {
  const SpoolId id{NumberIn(name).value_or(0)};
  return name == FileName(id) ? std::optional(id) : std::nullopt;
}

std::string RemovalName(SpoolDigest edition) { return fmt::format("{:016x}.removed", edition.value); }

std::optional<SpoolDigest> EditionOfRemoval(std::string_view name) {
  const SpoolDigest edition{NumberIn(name).value_or(0)};
  return name == RemovalName(edition) ? std::optional(edition) : std::nullopt;
}

std::vector<Bytes> FramesOf(const Label& label, const Head& head) {
  std::vector<Bytes> frames;
  const auto pieces = static_cast<uint32_t>(head.releases.size());
  auto next = head.releases.begin();
  do {
    std::vector<mailbox::ReleasedNames> some;
    for (size_t size = 0; next != head.releases.end() && size < kMiB; ++next) size += some.emplace_back(*next).bytes();
    AppendChecked(frames.emplace_back(), label.id, label, Kind::kHead, head.summary, label.wal_synced, head.branch,
                  some, pieces, head.is_partial, RestOfHead{head}, label.lineage.id, head.origin, head.maker,
                  head.went_on_from);
  } while (next != head.releases.end());
  return frames;
}

void AppendFrame(Bytes& out, const Label& label, const mailbox::SpoolBlock& block) {
  AppendChecked(out, label.id, label, Kind::kBlock, block, label.wal_synced, label.lineage.id);
}

std::pair<SpoolId, Bytes> EmptyCopyOf(Index index) {
  index.label.id = {DigestOf(Mark::kEmptied, index.label.id).value};
  index.label.blocks = 0;
  Head& head = index.head.value();
  head.summary.checkpoint.clear();
  Bytes file;
  for (const Bytes& frame : FramesOf(index.label, head)) Append(file, frame);
  EndStripe(file, 0, index.label.id.value);
  return {index.label.id, std::move(file)};
}

Index ReadIndex(Folder& folder, SpoolId id) {
  Index index{.label = {.id = id}};
  uint32_t release_pieces = 0;
  for (std::optional<uint64_t> offset = 0; offset;) {
    std::optional<Frame> frame = ReadFrame(folder, id, *offset);
    if (!frame) {
      const std::optional<uint64_t> next_stripe = EndOfStripe(folder, FileName(id), *offset, id.value);
      index.file_size = next_stripe.value_or(index.file_size);
      offset = next_stripe ? next_stripe : FindFrame(folder, id, *offset + 1);
      continue;
    }
    index.is_mended |= frame->is_mended;
    index.label = frame->label;
    if (const auto* block = std::get_if<mailbox::SpoolBlock>(&frame->content)) {
      index.blocks[block->number] = Index::Entry::Of(*block, *offset);
    } else if (index.head) {
      std::ranges::move(std::get<Head>(frame->content).releases, std::back_inserter(index.head->releases));
    } else {
      index.head = std::get<Head>(std::move(frame->content));
      release_pieces = frame->release_pieces;
    }
    index.file_size = *offset += frame->size;
  }
  if (index.head && index.head->releases.size() < release_pieces) index.head.reset();
  ReadCursor(folder, index);
  return index;
}

Index ReadHead(Folder& folder, SpoolId id) {
  const std::optional<Frame> frame = ReadFrame(folder, id, 0);
  Index index{.label = frame ? frame->label : Label{.id = id}};
  if (const Head* const head = frame ? std::get_if<Head>(&frame->content) : nullptr) index.head = *head;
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
  AppendChecked(frame, id, index.cursor);
  Folder::Error error = folder.Remove(partial);
  if (!error) error = folder.Append(partial, 0, frame);
  if (!error) error = folder.Rename(partial, CursorName(id));
  if (error) folder.Remove(partial);
  return error;
}

Folder::Error SetAside(Folder& folder, SpoolId id) {
  const Folder::Error error = folder.Rename(FileName(id), ToString(id) + ".damaged");
  return error ? error : folder.Remove(CursorName(id));
}

// The spool first: without its cursor it would be read from the start.
Folder::Error RemoveFiles(Folder& folder, SpoolId id, Permit) {
  const Folder::Error error = folder.Remove(FileName(id));
  return error ? error : folder.Remove(CursorName(id));
}

}  // namespace hitless::spool
