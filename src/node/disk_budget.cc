#include "node/disk_budget.h"

namespace hitless::node {
namespace {

constexpr size_t kRoomPerByteReceived = 4;
constexpr size_t kRoomPerByteToSend = 10;
constexpr size_t kRoomPerByteOfTables = 32;
constexpr size_t kLeastLimit = kMiB;  // as in the configuration
constexpr size_t kIgnoredPartOfRoom = 32;

size_t Lowered(size_t limit, size_t share) { return std::min(limit, std::max(share, kLeastLimit)); }

}  // namespace

size_t DiskBudget::RoomFor(const sctp::Config& config) {
  const std::set<std::string> applications = config.Applications();
  size_t room = std::max(kRoomPerByteReceived * config.receive_memory, kRoomPerByteToSend * config.send_memory);
  for (const std::string& name : applications)
    room = std::max(room, kRoomPerByteOfTables * applications.size() * config.TableMemoryOf(name));
  return room;
}

void DiskBudget::Configure(const sctp::Config& configured) {
  configured_ = configured;
  enough_ = RoomFor(configured);
}

bool DiskBudget::Follow(size_t room) {
  if (room == room_) return false;
  const bool is_near = std::max(room, room_) - std::min(room, room_) <= std::min(room, room_) / kIgnoredPartOfRoom;
  if (is_near) return false;
  if (room != SIZE_MAX) most_room_ = std::max(most_room_.value_or(0), room);
  return std::min(std::exchange(room_, room), room) < enough_;
}

size_t DiskBudget::receive_memory() const { return Lowered(configured_.receive_memory, room_ / kRoomPerByteReceived); }

void DiskBudget::LimitGrants(sctp::Config& config) const {
  const size_t room = most_room_.value_or(SIZE_MAX);
  config.send_memory = Lowered(configured_.send_memory, room / kRoomPerByteToSend);
  const std::set<std::string> applications = configured_.Applications();
  for (const std::string& name : applications)
    config.table_memory[name] =
        Lowered(configured_.TableMemoryOf(name), room / kRoomPerByteOfTables / applications.size());
}

}  // namespace hitless::node
