// Builds elements and updates them in place. A string only ever becomes a text node or an attribute's value.

const SVG = "http://www.w3.org/2000/svg";

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);

// `attributes` may be just a class. An absent or false child or attribute is left out.
function fill(element, attributes, children) {
  const named = typeof attributes === "string" ? { class: attributes } : attributes;
  for (const [name, value] of Object.entries(named)) {
    if (isShown(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(isShown));
  return element;
}

const isShown = (value) => value != null && value !== false && value !== "";

// Touches only what differs, so that an update keeps the focus, the selection and the scroll position.
// A child with a `data-key` stands for the same thing wherever it moves. The rest are matched in order.
export function patchChildren(shown, wanted) {
  const old = Map.groupBy(shown.childNodes, keyOf);
  const children = [...wanted.childNodes].map((child) => {
    const match = old.get(keyOf(child))?.shift();
    return match ? patch(match, child) : child;
  });
  for (const gone of [...old.values()].flat()) gone.remove();
  // A node that is moved loses the focus, so the others move around the one that has it.
  let next = null;
  for (const child of children.reverse()) {
    const isPlaced = child.parentNode === shown && child.nextSibling === next;
    if (!isPlaced && !child.contains(document.activeElement)) shown.insertBefore(child, next);
    next = child;
  }
}

const keyOf = (node) => node.dataset?.key;

// A log that is scrolled back stands still, since text that is added or dropped would move what is being read.
// But not once its `data-run` changes, since some of that text may then have been discarded.
const isBeingRead = (node, wanted) =>
  node.classList?.contains("output") && node.scrollTop < -1 && node.dataset.run === wanted.dataset?.run;

// Gives the node that is now shown.
function patch(shown, wanted) {
  if (shown.isEqualNode(wanted) || isBeingRead(shown, wanted)) return shown;
  if (shown.nodeName !== wanted.nodeName) {
    shown.replaceWith(wanted);
    return wanted;
  }
  if (shown instanceof Text) {
    if (wanted.data.startsWith(shown.data)) shown.appendData(wanted.data.slice(shown.length));
    else shown.data = wanted.data;
  } else {
    if (shown.hasAttribute("value") && !wanted.hasAttribute("value")) shown.value = "";
    for (const name of shown.getAttributeNames()) {
      if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
    }
    for (const { name, value } of wanted.attributes) {
      if (shown.getAttribute(name) === value) continue;
      shown.setAttribute(name, value);
      if (name === "value") shown.value = value; // a field that has been typed in ignores its attribute
    }
    patchChildren(shown, wanted);
  }
  return shown;
}
