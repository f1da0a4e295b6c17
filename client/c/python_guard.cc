// What the Python package cannot do for itself. Python hides an exception that is in flight from every finalizer but
// the destructor of a capsule, which has to be native. There, too, no signal's handler can run and be ignored.

#include <sys/types.h>

#include <cstdint>
#include <cstring>
#include <initializer_list>

// Of Python's stable interface. They are weak, because only a Python process has them or calls this.
extern "C" {
struct PyObject;
[[gnu::weak]] PyObject* PyCapsule_New(void* pointer, const char* name, void (*destructor)(PyObject*));
[[gnu::weak]] void* PyCapsule_GetPointer(PyObject* capsule, const char* name);
[[gnu::weak]] int PyCapsule_SetContext(PyObject* capsule, void* context);
[[gnu::weak]] void* PyCapsule_GetContext(PyObject* capsule);
[[gnu::weak]] PyObject* PyObject_CallFunctionObjArgs(PyObject* function, ...);
[[gnu::weak]] ssize_t PyList_Size(PyObject* list);
[[gnu::weak]] PyObject* PyList_GetItem(PyObject* list, ssize_t index);
[[gnu::weak]] PyObject* PyObject_Type(PyObject* object);
[[gnu::weak]] extern PyObject PyTraceBack_Type;
[[gnu::weak]] char* PyByteArray_AsString(PyObject* bytes);
[[gnu::weak]] ssize_t PyByteArray_Size(PyObject* bytes);
[[gnu::weak]] PyObject* PyErr_Occurred();
[[gnu::weak]] PyObject* PyEval_GetFrame();
[[gnu::weak]] PyObject* PyFrame_GetCode(PyObject* frame);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject* object, const char* name);
[[gnu::weak]] long PyLong_AsLong(PyObject* number);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] void PyErr_GetExcInfo(PyObject** type, PyObject** value, PyObject** traceback);
[[gnu::weak]] int PyObject_IsTrue(PyObject* object);
[[gnu::weak]] void Py_IncRef(PyObject* object);
[[gnu::weak]] void Py_DecRef(PyObject* object);
}

namespace {

enum Fate : char { kIntact, kUnwound, kFreedWithATraceback };  // as in handover.py

// As in a `finally` that clears the batch's variable.
bool IsHandlingAnException() {
  PyObject *type = nullptr, *value = nullptr, *traceback = nullptr;
  PyErr_GetExcInfo(&type, &value, &traceback);
  const bool is_handling = traceback && PyObject_IsTrue(traceback) == 1;  // It may be None.
  for (PyObject* const each : {type, value, traceback}) Py_DecRef(each);
  return is_handling;
}

// The collector no longer knows a traceback that is being freed. This walks the whole heap.
ssize_t CountLivingTracebacks(PyObject* frame, PyObject* get_referrers) {
  PyObject* const referrers = PyObject_CallFunctionObjArgs(get_referrers, frame, nullptr);
  if (!referrers) {
    PyErr_Clear();
    return 0;
  }
  ssize_t count = 0;
  for (ssize_t index = 0; index < PyList_Size(referrers); ++index) {
    PyObject* const type = PyObject_Type(PyList_GetItem(referrers, index));
    if (type == &PyTraceBack_Type) ++count;
    Py_DecRef(type);
  }
  Py_DecRef(referrers);
  return count;
}

// An exception's traceback keeps the variables of the frames that it has left, and refers to the frame that caught it
// until they have been freed. As a rule only the interpreter refers to the running frame.
Fate PresentFate(PyObject* get_referrers) {
  if (PyErr_Occurred()) return kUnwound;
  PyObject* const frame = PyEval_GetFrame();
  const ssize_t others = frame ? *reinterpret_cast<const ssize_t*>(frame) - 1 : 0;  // an object's first member
  if (others == 0) return kIntact;
  const bool is_dying = IsHandlingAnException() || others > CountLivingTracebacks(frame, get_referrers);
  return is_dying ? kFreedWithATraceback : kIntact;
}

// Where the running frame is, as in handover.py.
struct Place {
  uint64_t code;
  int64_t instruction;
};

Place PresentPlace() {
  PyObject* const frame = PyEval_GetFrame();
  if (!frame) return {};
  PyObject* const instruction = PyObject_GetAttrString(frame, "f_lasti");
  if (!instruction) {
    PyErr_Clear();
    return {};
  }
  PyObject* const code = PyFrame_GetCode(frame);
  const Place place{reinterpret_cast<uintptr_t>(code), PyLong_AsLong(instruction)};
  Py_DecRef(code);
  Py_DecRef(instruction);
  return place;
}

void Record(PyObject* fate, PyObject* get_referrers) {
  if (PyByteArray_Size(fate) == 0) return;
  const Fate present = PresentFate(get_referrers);
  const Place place = present == kUnwound ? Place{} : PresentPlace();
  const auto size = static_cast<size_t>(PyByteArray_Size(fate));
  if (size > 0) *PyByteArray_AsString(fate) = present;
  if (size > sizeof place) std::memcpy(PyByteArray_AsString(fate) + 1, &place, sizeof place);
}

}  // namespace

// Returns an object that writes how it was destroyed into that bytearray, unless that is empty by then. The caller
// holds the interpreter's lock, and gives `gc.get_referrers`.
extern "C" [[gnu::visibility("default")]] PyObject* hitless_python_guard(PyObject* fate, PyObject* get_referrers) {
  PyObject* const guard = PyCapsule_New(fate, nullptr, [](PyObject* capsule) {
    auto* const held = static_cast<PyObject*>(PyCapsule_GetPointer(capsule, nullptr));
    auto* const function = static_cast<PyObject*>(PyCapsule_GetContext(capsule));
    Record(held, function);
    Py_DecRef(function);
    Py_DecRef(held);
  });
  if (!guard) return nullptr;
  PyCapsule_SetContext(guard, get_referrers);
  Py_IncRef(fate);
  Py_IncRef(get_referrers);
  return guard;
}
