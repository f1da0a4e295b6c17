#include "aside/order.h"

#include <map>

namespace hitless::aside {
namespace {

// A message's name ends in its TSN, at a fixed width.
std::string_view AssociationInName(std::string_view name) {
  const bool is_of_message = name.size() == mailbox::NameOfMessage(0, 0, 0).size();
  return is_of_message ? name.substr(0, name.rfind('-')) : name;
}

}  // namespace

void PutInOrderOfArrival(std::span<const mailbox::AsideItem*> items) {
  std::map<std::string_view, std::multimap<std::string_view, const mailbox::AsideItem*>> by_association;
  for (const mailbox::AsideItem* const item : items)
    by_association[AssociationInName(item->name)].emplace(item->name, item);
  for (const mailbox::AsideItem*& place : items) {
    auto& rest = by_association.at(AssociationInName(place->name));
    place = rest.extract(rest.begin()).mapped();
  }
}

}  // namespace hitless::aside
