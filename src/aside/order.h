#pragma once

#include <span>

#include "mailbox/aside_item.h"

namespace hitless::aside {

// An import can add messages that are older than those in the list. So the messages of each association exchange their
// places until they are in the order in which they came. All other items stay where they are.
void PutInOrderOfArrival(std::span<const mailbox::AsideItem*> items);

}  // namespace hitless::aside
