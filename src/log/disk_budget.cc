#include "log/disk_budget.h"

namespace hitless::log {
namespace {

constexpr size_t kRoomPerByteReceived = 4;
constexpr size_t kRoomPerByteToSend = 10;
// Tables may grow by this part of the room beside the longest backlog, which could otherwise not be worked off.
constexpr size_t kRoomPerByteOfTablesReserve = 32;
constexpr size_t kLeastLimit = kMiB;  // as in the configuration
constexpr size_t kIgnoredPartOfRoom = 32;
constexpr size_t kRoomPerIgnoredByteHeld = 256;

size_t Lowered(size_t limit, size_t share) { return std::min(limit, std::max(share, kLeastLimit)); }
size_t Surplus(size_t amount, size_t over) { return amount - std::min(amount, over); }
size_t Difference(size_t one, size_t other) { return Surplus(one, other) + Surplus(other, one); }

size_t TableBytesOf(const Replica& copy, const std::string& application) {
  const mailbox::Table* const table = copy.mailboxes.FindTable(application);
  return table != nullptr ? table->charge() : 0;
}

}  // namespace

// Each delivery is restated with its application's name, of which its charge covers only so much.
size_t UnchargedBytesOf(const Replica& copy) {
  constexpr size_t kChargedOfName = 11;
  size_t bytes = copy.standing_bytes() + copy.associations.stream_bytes();
  for (const auto& [name, mailbox] : copy.mailboxes.mailboxes())
    bytes += (mailbox.size() + mailbox.aside().size()) * Surplus(name.size(), kChargedOfName);
  return bytes;
}

bool DiskBudget::IsOutgrownBySends(DiskRoom room, const Replica& copy, size_t snapshot_size) {
  const size_t size = std::min(room.now, room.at_most);
  return snapshot_size > size / 5 * 2 && copy.associations.outbound_bytes() > size / kRoomPerByteToSend;
}

size_t DiskBudget::RoomFor(const sctp::Config& config) {
  size_t shared = config.receive_memory;
  for (const std::string& name : config.Applications()) shared += config.TableMemoryOf(name);
  return std::max(kRoomPerByteReceived * shared, kRoomPerByteToSend * config.send_memory);
}

void DiskBudget::Configure(const sctp::Config& configured) {
  configured_ = configured;
  applications_ = configured.Applications();
  enough_ = RoomFor(configured);
}

bool DiskBudget::Follow(DiskRoom room, const Replica& copy) {
  const bool has_other_room = FollowRoom(room);
  return (room_ < enough_ && FollowCopy(copy)) || has_other_room;
}

bool DiskBudget::FollowRoom(DiskRoom disk) {
  const size_t room = std::min(disk.now, disk.at_most);
  if (Difference(room, room_) <= std::min(room, room_) / kIgnoredPartOfRoom) return false;
  if (room != SIZE_MAX) most_room_ = std::clamp(most_room_.value_or(0), room, disk.at_most);
  return std::min(std::exchange(room_, room), room) < enough_;
}

bool DiskBudget::FollowCopy(const Replica& copy) {
  const size_t standing = UnchargedBytesOf(copy);
  const size_t ignored = *most_room_ / kRoomPerIgnoredByteHeld;
  if (!copy.mailboxes.has_tables() && standing_bytes_ == 0 && standing <= ignored) return false;
  const auto has_changed = [&](const std::string& name) {
    return Difference(TableBytesOf(copy, name), table_bytes_[name]) > ignored / applications_.size();
  };
  const size_t inbound = copy.associations.inbound_bytes();
  const size_t change = std::max(Difference(inbound, inbound_bytes_), Difference(standing, standing_bytes_));
  if (change <= ignored && std::ranges::none_of(applications_, has_changed)) return false;
  inbound_bytes_ = inbound;
  for (const std::string& name : applications_) table_bytes_[name] = TableBytesOf(copy, name);
  standing_bytes_ = standing;
  return true;
}

// In steps, since every association is reviewed at each change. Tables have no reserve of a quarter, so they count
// less.
size_t DiskBudget::receive_memory() const {
  const size_t step = room_ / kRoomPerIgnoredByteHeld + 1;
  const size_t tables = standing_bytes_ / 5 * 4 / step * step;
  return Lowered(configured_.receive_memory, Surplus(room_ / kRoomPerByteReceived, tables));
}

// Applications divide what is free for tables, so that together they keep to it.
void DiskBudget::LimitGrants(sctp::Config& config) const {
  const size_t room = most_room_.value_or(SIZE_MAX);
  config.send_memory = Lowered(configured_.send_memory, room / kRoomPerByteToSend);
  config.table_memory = configured_.table_memory;
  if (room >= enough_) return;
  const size_t shared = std::max(room / kRoomPerByteReceived, kLeastLimit);
  const size_t unused = Surplus(shared, standing_bytes_);
  const size_t free =
      std::min(unused, Surplus(unused + shared / 4 + room / kRoomPerByteOfTablesReserve, inbound_bytes_));
  for (const std::string& name : applications_) {
    const size_t held = table_bytes_.contains(name) ? table_bytes_.at(name) : 0;
    config.table_memory[name] = std::min(configured_.TableMemoryOf(name), held + free / applications_.size());
  }
}

}  // namespace hitless::log
