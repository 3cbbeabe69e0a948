// Element construction. Strings become text nodes and are never parsed as HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tagName, attributes = {}, ...children) {
  return fillElement(document.createElement(tagName), attributes, children);
}

export function createSvgElement(tagName, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  return fillElement(element, attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

// Leaves equal text alone, so that the user's selection survives a refresh.
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

// Replaces only the children that differ, so that focus and selection survive in the others.
export function updateChildren(parent, children) {
  const oldNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (index >= oldNodes.length) parent.append(node);
    else if (!oldNodes[index].isEqualNode(node)) oldNodes[index].replaceWith(node);
  });
  for (const node of oldNodes.slice(children.length)) node.remove();
}

export function joinNodes(nodes) {
  return nodes.flatMap((node) => [", ", node]).slice(1);
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state);
}

export function createRunLink(runId, label) {
  return createElement("a", { href: `#run=${runId}` }, label);
}

export function renderLegend(id, labelsByClass) {
  const entries = Object.entries(labelsByClass).map(([className, label]) =>
    createElement("span", {}, createElement("i", { class: className }), label),
  );
  getElement(id).replaceChildren(...entries);
}
