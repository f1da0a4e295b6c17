#include "application/directory.h"

#include <absl/strings/str_split.h>

#include <fstream>

#include "formats.h"

namespace hitless::drill {

Directory::Directory(const std::string& table) {
  std::ifstream file(table);
  uint32_t index;
  uint16_t local_port;
  uint16_t remote_port;
  for (std::string addresses, role; file >> index >> local_port >> remote_port >> addresses >> role;) {
    for (const auto address : absl::StrSplit(addresses, ',')) by_address_[{std::string(address), remote_port}] = index;
    open_.resize(std::max<size_t>(open_.size(), index + 1));
  }
  if (!file.eof()) throw std::runtime_error("cannot read " + table);
}

uint32_t Directory::Open(const client::Up& up) {
  const uint32_t index = Learn(up);
  if (index != peer::kEveryAssociation) open_[index] = up.association;
  return index;
}

uint32_t Directory::Learn(const client::Up& up) {
  const auto known = by_address_.find({up.peer_addresses.at(0), up.peer_port});
  if (known == by_address_.end()) return peer::kEveryAssociation;
  return indices_[up.association] = known->second;
}

uint32_t Directory::IndexOf(client::Association association) const {
  const auto known = indices_.find(association);
  return known == indices_.end() ? peer::kEveryAssociation : known->second;
}

bool Directory::Close(client::Association association) {
  const uint32_t index = IndexOf(association);
  if (index == peer::kEveryAssociation || open_[index] != association) return false;
  open_[index] = 0;
  return true;
}

void Directory::CloseAll() { std::fill(open_.begin(), open_.end(), 0); }

size_t Directory::CountOpen() const { return open_.size() - std::count(open_.begin(), open_.end(), 0); }

}  // namespace hitless::drill
